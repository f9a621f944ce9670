// A histogram's chart with its controls. Each axis has a role: "x", "y", "series", "sum", a bin index or {category}.

import { areEqual, createCard, createCheckbox, createElement, createNotice, createSelect } from "./dom.js";
import { formatBin } from "./format.js";
import { createMapChart } from "./map_chart.js";
import { createStepChart } from "./step_chart.js";

const MAX_BIN_OPTION_COUNT = 2000;
const ROLE_OPTIONS = [
  ["x", "x axis"],
  ["y", "y axis"],
  ["series", "series"],
  ["sum", "sum"],
];

function listRoleOptions(axis) {
  const binOptions = Array.from({ length: axis.size > MAX_BIN_OPTION_COUNT ? 0 : axis.size }, (_, index) => [
    axis.categories ? { category: axis.categories[index] } : index,
    `= ${formatBin(axis, index)}`,
  ]);
  return [...ROLE_OPTIONS, ...binOptions];
}

/** Return `roles` with `role` at `axisIndex`, adjusted to have one "x" and at most one of "y" and "series". */
function assignRole(roles, axisIndex, role) {
  const isSecondary = (other) => other === "y" || other === "series";
  const newRoles = roles.map((other, index) => {
    if (index === axisIndex) return role;
    if (other === "x" && role === "x") return roles[axisIndex] === "y" ? "y" : "sum";
    if (isSecondary(other) && isSecondary(role)) return roles[axisIndex] === "x" ? "x" : "sum";
    return other;
  });
  if (!newRoles.includes("x")) {
    const yIndex = roles.indexOf("y");
    newRoles[yIndex >= 0 ? yIndex : newRoles.findLastIndex((_, index) => index !== axisIndex)] = "x";
  }
  return newRoles;
}

export class HistogramCard {
  #controls = createElement("div.lh-controls");
  #legend = createElement("div.lh-legend");
  #container = createElement("div.lh-chart");
  #readout = createElement("div.lh-readout");
  #dataset = null;
  #plot;
  #roles;
  #styleOverrides = {};
  #onRequestChange;
  #slice;
  #chart;
  #chartLayout;

  constructor(plot, onRequestChange) {
    this.element = createCard(plot.title, this.#controls, this.#container, this.#legend, this.#readout);
    this.#onRequestChange = onRequestChange;
  }

  getRequest() {
    return { plot_id: this.#plot.id, roles: this.#roles ?? this.#plot.default_roles, dataset: this.#dataset };
  }

  setPlot(plot) {
    if (areEqual(plot, this.#plot)) return;
    this.#plot = plot;
    this.#renderControls();
  }

  setSlice(slice) {
    this.#slice = slice;
    const layout = [slice.error, slice.x, slice.y, slice.series?.map((series) => series.label), this.#style];
    if (areEqual(layout, this.#chartLayout)) this.#chart?.update(slice);
    else this.#rebuildChart();
    this.#chartLayout = layout;
  }

  destroy() {
    this.#chart?.destroy();
    this.#chart = null;
  }

  get #style() {
    const hasDefaultSeries = this.getRequest().roles.indexOf("series") === this.#plot.default_roles.indexOf("series");
    const isStacked = this.#plot.is_stacked && hasDefaultSeries;
    return { isLog: false, isStacked, hiddenLabels: [], ...this.#styleOverrides };
  }

  #rebuildChart() {
    const slice = this.#slice;
    this.destroy();
    this.#container.replaceChildren(slice.error ? createNotice("info", slice.error) : "");
    if (!slice.error) {
      const elements = { container: this.#container, readout: this.#readout };
      const create = slice.y ? createMapChart : createStepChart;
      this.#chart = create(elements, slice, this.#style, (label) => this.#toggleSeries(label));
    }
    this.#legend.replaceChildren(...(this.#chart?.legendItems ?? []));
  }

  #setStyle(changes) {
    Object.assign(this.#styleOverrides, changes);
    if (this.#slice) this.setSlice(this.#slice);
  }

  #toggleSeries(label) {
    const labels = new Set(this.#style.hiddenLabels);
    if (!labels.delete(label)) labels.add(label);
    this.#setStyle({ hiddenLabels: [...labels] });
  }

  #setRequest(roles, dataset) {
    this.#roles = roles;
    this.#dataset = dataset;
    this.#renderControls();
    this.#onRequestChange();
  }

  #renderControls() {
    const { axes, datasets, is_additive: isAdditive } = this.#plot;
    const { roles, dataset } = this.getRequest();
    const createRoleSelect = (axis, index) =>
      createSelect(axis.name, listRoleOptions(axis), roles[index], (role) =>
        this.#setRequest(assignRole(roles, index, role), dataset),
      );
    const controls = axes.length > 1 ? axes.map(createRoleSelect) : [];
    if (datasets.length > 1) {
      const options = [[null, "all"], ...datasets.map((name) => [name, `= ${name}`])];
      controls.push(createSelect("data set", options, dataset, (name) => this.#setRequest(roles, name)));
    }
    const toggles = [createCheckbox("log", this.#style.isLog, (isLog) => this.#setStyle({ isLog }))];
    if (isAdditive && !roles.includes("y") && (datasets.length > 1 || roles.includes("series"))) {
      toggles.unshift(createCheckbox("stack", this.#style.isStacked, (isStacked) => this.#setStyle({ isStacked })));
    }
    this.#controls.replaceChildren(...controls, createElement("span.lh-toggles", {}, toggles));
  }
}
