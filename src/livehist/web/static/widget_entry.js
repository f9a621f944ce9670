// Entry point in Jupyter: connects a page to the anywidget model, which has one JSON trait per retained topic.

import { createElement } from "./dom.js";
import { QueryPage } from "./query_page.js";
import { Settings } from "./settings.js";

const HEARTBEAT_TIMEOUT_MS = 4000;

/**
 * Where the kernel has subshells, commands get a comm on one, which handles them while a cell runs. The widget's own
 * comm cannot do that: ipykernel delivers its messages to the shell that last sent on it.
 */
async function openCommandComm(kernel) {
  const comm = Object.assign(kernel.createComm("livehist"), { commsOverSubshells: "perComm" });
  await comm.subshellStarted;
  comm.open({});
  return comm;
}

/** All widgets share one comm until the kernel restarts, because ipykernel prints errors when a subshell is deleted. */
function sendCommand(model, text) {
  const kernel = model.widget_manager?.kernel;
  if (!kernel?.supportsSubshells) return model.send(text);
  const data = { widget_id: model.get("widget_id"), text };
  kernel.livehistComm = Promise.resolve(kernel.livehistComm)
    .then((comm) => (comm && !comm.isDisposed ? comm : openCommandComm(kernel)))
    .then((comm) => (comm.send(data), comm))
    .catch(console.warn);
}

/** After a reload, JupyterLab ignores the kernel's updates of a display, so this replaces the image in the document. */
function storeImage(model) {
  const data = model.get("image");
  if (!data["text/html"]) return;
  for (const { outputs } of model.widget_manager?.context?.model.cells ?? []) {
    for (let index = 0; index < (outputs?.length ?? 0); index++) {
      const markup = String(outputs.get(index).data["text/html"]);
      if (markup.includes(model.get("widget_id")) && markup !== data["text/html"])
        outputs.set(index, { output_type: "display_data", data, metadata: {} });
    }
  }
}

function initialize({ model }) {
  model.on("change:image", () => storeImage(model));
  storeImage(model);
}

function render({ model, el: root }) {
  const settings = new Settings(model.get("settings"), (text) => {
    model.set("settings", text);
    model.save_changes();
  });
  const page = new QueryPage(root, (command) => sendCommand(model, JSON.stringify(command)), settings);
  for (const topic of ["error", "catalog", "view", "overlay", "queries", "diagnostics", "insights"]) {
    const deliverMessage = () => model.get(topic) && page.receive(topic, JSON.parse(model.get(topic)));
    model.on(`change:${topic}`, deliverMessage);
    deliverMessage();
  }
  const outage = `No kernel updates this view. ${model.get("reattachment_hint")}`;
  const startTimer = () => setTimeout(() => page.receive("heartbeat", outage), HEARTBEAT_TIMEOUT_MS);
  let timer = startTimer();
  model.on("msg:custom", ({ topic, message }) => {
    clearTimeout(timer);
    timer = startTimer();
    page.receive(topic, JSON.parse(message));
  });
  // The image in the cell's next output is for readers who cannot run the widget.
  root.append(createElement("style", {}, `.${CSS.escape(model.get("widget_id"))} { display: none !important; }`));
  return () => {
    clearTimeout(timer);
    page.destroy();
  };
}

export default { initialize, render };
