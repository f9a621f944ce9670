// Entry point in a browser tab: connects a page to the web server's WebSocket.

import { ClusterPage } from "./cluster_page.js";
import { QueryPage } from "./query_page.js";

const RECONNECT_DELAY_MS = 2000;
const DISCONNECTED_MESSAGE = "The connection to the livehist web server is lost, so this page is not updating.";

let socket;
let subscription;

function sendCommand(command) {
  if (command.type === "subscribe") subscription = command;
  if (socket.readyState === WebSocket.OPEN) socket.send(JSON.stringify(command));
}

function connectPage(page) {
  socket = new WebSocket(new URL(`socket${location.search}`, location.href).href.replace(/^http/, "ws"));
  socket.onopen = () => subscription && sendCommand(subscription);
  socket.onmessage = (event) => page.receive(...JSON.parse(event.data));
  socket.onclose = () => {
    page.receive("error", DISCONNECTED_MESSAGE);
    setTimeout(connectPage, RECONNECT_DELAY_MS, page);
  };
}

const Page = new URLSearchParams(location.search).has("query") ? QueryPage : ClusterPage;
connectPage(new Page(document.querySelector("main"), sendCommand));
