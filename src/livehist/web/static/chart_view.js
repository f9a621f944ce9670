// A scene on the screen: the readout under the pointer, zoom by dragging, and the legend's buttons.

import { createElement, patchChildren } from "./dom.js";
import { createSvgElement, renderScene } from "./scene.js";

const MIN_DRAG_PIXELS = 6;

export class ChartView {
  #canvas = createElement("div");
  #selection = createElement("div.lh-selection", { hidden: true });
  #pointerArea = createElement("div.lh-pointer-area", {}, this.#selection);
  #readout = createElement("div.lh-readout");
  element = createElement("div.lh-chart", {}, this.#canvas, this.#pointerArea, this.#readout);
  scene = null;
  #dragStart;
  #pointerEvent = null; // The last one, while the pointer is over the panel.

  /** `onZoom` receives {x, y} domains, or null to reset them. */
  constructor(onZoom, onToggleSeries) {
    const toggleSeries = ({ target }) => target.role === "button" && onToggleSeries(target.ariaLabel);
    this.#canvas.onclick = toggleSeries;
    this.#canvas.onkeydown = (event) => event.key === "Enter" && toggleSeries(event);
    this.#pointerArea.ondblclick = () => onZoom(null);
    this.#pointerArea.onpointerleave = () => this.#updateReadout(null);
    this.#pointerArea.onpointermove = (event) => this.#followPointer(event);
    this.#pointerArea.onpointerdown = (event) => {
      this.#dragStart = this.#locatePointer(event);
      this.#pointerArea.setPointerCapture(event.pointerId);
    };
    this.#pointerArea.onpointerup = (event) => {
      const zoom = this.#dragStart && this.#computeZoom(this.#getSelectedBox(event));
      [this.#dragStart, this.#selection.hidden] = [null, true];
      if (zoom) onZoom(zoom);
    };
  }

  showScene(scene) {
    this.scene = scene;
    const svg = renderScene(scene);
    for (const { label, isHidden, x, y, width, height } of scene.legendBoxes) {
      const attributes = { role: "button", tabindex: 0, "aria-label": label, "aria-pressed": !isHidden };
      svg.append(createSvgElement("rect", { x, y, width, height, fill: "transparent", ...attributes }));
    }
    patchChildren(this.#canvas, [svg]);
    this.#setBox(this.#pointerArea, scene.panel.box);
    this.#updateReadout(this.#pointerEvent);
  }

  showNotice(notice) {
    this.scene = null;
    this.#pointerArea.hidden = true;
    this.#updateReadout(null);
    this.#canvas.replaceChildren(notice);
  }

  #setBox(element, { left, top, right, bottom }) {
    const sizes = { left, top, width: right - left, height: bottom - top };
    for (const [name, size] of Object.entries(sizes)) element.style[name] = `${size}px`;
    element.hidden = false;
  }

  /** Return the nearest point of the panel, relative to its top left corner. */
  #locatePointer({ clientX, clientY }) {
    const { left, top, width, height } = this.#pointerArea.getBoundingClientRect();
    return [Math.min(Math.max(clientX - left, 0), width), Math.min(Math.max(clientY - top, 0), height)];
  }

  #convertPoint([left, top]) {
    const { box, x, y } = this.scene.panel;
    return [x.toValue(box.left + left), y.toValue(box.top + top)];
  }

  #getSelectedBox(event) {
    const [xs, ys] = this.#locatePointer(event).map((coordinate, index) => [coordinate, this.#dragStart[index]]);
    if (!this.scene.zoomsY) ys.push(0, this.#pointerArea.clientHeight);
    return { left: Math.min(...xs), right: Math.max(...xs), top: Math.min(...ys), bottom: Math.max(...ys) };
  }

  #computeZoom({ left, top, right, bottom }) {
    if (Math.min(right - left, bottom - top) < MIN_DRAG_PIXELS) return null;
    const [lower, upper] = [this.#convertPoint([left, bottom]), this.#convertPoint([right, top])];
    return { x: [lower[0], upper[0]], y: this.scene.zoomsY ? [lower[1], upper[1]] : undefined };
  }

  #updateReadout(event) {
    this.#pointerEvent = event;
    this.#readout.textContent = event && this.scene.describePoint(...this.#convertPoint(this.#locatePointer(event)));
  }

  #followPointer(event) {
    this.#updateReadout(event);
    if (this.#dragStart) this.#setBox(this.#selection, this.#getSelectedBox(event));
  }
}
