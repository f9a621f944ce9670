// The inputs of cross section × luminosity / sum of weights. An empty field shows the default that applies.

import { areEqual, createCheckbox, createElement, createSelect, createTable } from "./dom.js";
import { formatValue } from "./format.js";

const HEADINGS = ["Data set", "Cross section (pb)", "Sum of weights", "Factor"];

export class NormalizationForm {
  element = createElement("section.lh-card.lh-normalization", { ariaLabel: "Normalization" });
  toggle;
  #settings;
  #inputs;
  #factors;
  #cellsByDataset = new Map(); // Those of the sum of weights and the factor.

  constructor(settings) {
    this.#settings = settings;
    this.element.hidden = !settings.values.isNormalized;
    this.toggle = createCheckbox("normalize to luminosity", !this.element.hidden, (isChecked) => {
      this.element.hidden = !isChecked;
      settings.update({ isNormalized: isChecked || undefined });
    });
  }

  /** `inputs` is from `Normalizer.describe_inputs`. */
  setInputs(inputs) {
    if (!inputs || areEqual(inputs, this.#inputs)) return;
    const { sources, defaults, datasets } = (this.#inputs = inputs);
    const { luminosity, source = defaults.source, cross_sections: crossSections = {} } = this.#values;
    const setLuminosity = (value) => this.#updateValues({ luminosity: value });
    const options = [[null, "choose…"], ...sources.map((name) => [name, name])];
    this.#cellsByDataset = new Map(datasets.map((name) => [name, [createElement("span"), createElement("span")]]));
    const rows = datasets.map((name) => {
      const setValue = (value) =>
        this.#updateValues({ cross_sections: { ...this.#values.cross_sections, [name]: value } });
      const values = [crossSections, defaults.cross_sections].map((item) => new Map(Object.entries(item)).get(name));
      const input = createNumberInput(`Cross section of ${name}`, ...values, setValue);
      return [name, input, ...this.#cellsByDataset.get(name)];
    });
    const luminosityInput = createNumberInput("Luminosity", luminosity, defaults.luminosity, setLuminosity);
    this.element.replaceChildren(
      createElement(
        "div.lh-toolbar",
        {},
        createElement("label", {}, "luminosity (pb⁻¹)", luminosityInput),
        createSelect("sum of weights", options, source, (name) => this.#updateValues({ source: name ?? undefined })),
      ),
      createElement("div.lh-scroll", {}, createTable(HEADINGS, rows)),
    );
    this.setFactors(this.#factors);
  }

  /** `factors` has [sum of weights, factor] by data set. */
  setFactors(factors) {
    this.#factors = factors;
    for (const [name, cells] of this.#cellsByDataset) {
      cells.forEach((cell, index) => {
        const value = factors?.[name]?.[index] ?? null;
        cell.textContent = value === null ? "–" : formatValue(value);
      });
    }
  }

  get #values() {
    return this.#settings.values.normalization ?? {};
  }

  #updateValues(changes) {
    this.#settings.update({ normalization: { ...this.#values, ...changes } });
  }
}

/** `onChange` receives undefined for an empty or invalid field. */
function createNumberInput(label, value, defaultValue, onChange) {
  const oninput = ({ target }) => onChange(Number.isFinite(target.valueAsNumber) ? target.valueAsNumber : undefined);
  const placeholder = Number.isFinite(defaultValue) ? formatValue(defaultValue) : "";
  const properties = { type: "number", step: "any", ariaLabel: label, value: value ?? "", placeholder, oninput };
  return createElement("input", properties);
}
