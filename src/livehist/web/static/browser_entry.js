// Entry point in a browser tab: connects a page to the web server's WebSocket, and keeps its settings in the URL.

import { ClusterPage } from "./cluster_page.js";
import { QueryPage } from "./query_page.js";
import { Settings } from "./settings.js";

const RECONNECT_DELAY_MS = 2000;
const DISCONNECTED_MESSAGE =
  "The livehist web server has ended, so this page is not updating. `livehist web` starts another.";

let socket;
let subscription;

function sendCommand(command) {
  const isRepeated = ["subscribe", "search"].includes(command.type); // On every new connection.
  if (isRepeated) subscription = command;
  if (socket?.readyState === WebSocket.OPEN) socket.send(JSON.stringify(command));
  else if (!isRepeated) alert(DISCONNECTED_MESSAGE);
}

function connectPage(page) {
  socket = new WebSocket(new URL(`socket${location.search}`, location.href).href.replace(/^http/, "ws"));
  socket.onopen = () => subscription && sendCommand(subscription);
  socket.onmessage = (event) => page.receive(...JSON.parse(event.data));
  socket.onclose = () => {
    page.receive("heartbeat", DISCONNECTED_MESSAGE);
    setTimeout(connectPage, RECONNECT_DELAY_MS, page);
  };
}

const Page = new URLSearchParams(location.search).has("query") ? QueryPage : ClusterPage;
const settings = new Settings(location.hash.slice(1), (text) => history.replaceState(null, "", `#${text}`));
addEventListener("hashchange", () => location.reload());
connectPage(new Page(document.querySelector("main"), sendCommand, settings));
