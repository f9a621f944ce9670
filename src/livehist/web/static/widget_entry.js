// Entry point in Jupyter: connects a page to the anywidget model, which has one JSON trait per retained topic.

import { QueryPage } from "./query_page.js";

function render({ model, el: root }) {
  const page = new QueryPage(root, (command) => model.send(JSON.stringify(command)));
  for (const topic of ["error", "catalog", "view"]) {
    const deliverMessage = () => model.get(topic) && page.receive(topic, JSON.parse(model.get(topic)));
    model.on(`change:${topic}`, deliverMessage);
    deliverMessage();
  }
  model.on("msg:custom", ({ topic, message }) => page.receive(topic, JSON.parse(message)));
  return () => page.destroy();
}

export default { render };
