// The cards of a query's plots. Only the cards in the viewport are drawn and subscribed to.

import { createElement } from "./dom.js";
import { matchesSearch } from "./format.js";
import { HistogramCard } from "./histogram_card.js";
import { NumberCard } from "./number_card.js";

function indexSlices(view) {
  return view && { ...view, sliceByRequest: new Map(view.slices.map((item) => [JSON.stringify(item.request), item])) };
}

export class PlotGrid {
  element = createElement("div.lh-grid");
  #entriesById = new Map(); // Each has `card`, `plot`, `isVisible`, the last `contents` and their `renderedKey`.
  #visibilityObserver = new IntersectionObserver((changes) => this.#updateVisibility(changes));
  #sizeObserver = new ResizeObserver(() => requestAnimationFrame(() => this.updateCards()));
  #view;
  #earlierView;
  #settings;
  #subscribe;
  #exportPdf;

  constructor(settings, subscribe, exportPdf) {
    this.#settings = settings;
    this.#subscribe = subscribe;
    this.#exportPdf = exportPdf;
    this.#sizeObserver.observe(this.element);
  }

  setPlots(plots) {
    const ids = new Set(plots.map((plot) => plot.id));
    for (const id of this.#entriesById.keys()) if (!ids.has(id)) this.#removeCard(id);
    plots.forEach((plot, index) => {
      const { card } = Object.assign(this.#entriesById.get(plot.id) ?? this.#addCard(plot), { plot });
      card.setPlot(plot);
      const currentElement = this.element.children[index] ?? null;
      if (currentElement !== card.element) this.element.insertBefore(card.element, currentElement);
    });
    this.updateCards();
  }

  setView(view) {
    this.#view = indexSlices(view);
    this.updateCards();
  }

  setEarlierView(view) {
    this.#earlierView = indexSlices(view);
    this.updateCards();
  }

  destroy() {
    this.#visibilityObserver.disconnect();
    this.#sizeObserver.disconnect();
  }

  updateCards() {
    const { search, large } = this.#settings.values;
    const entries = [...this.#entriesById.values()];
    const isLarge = this.element.classList.toggle("lh-large", this.#entriesById.has(large));
    for (const { card, plot } of entries) {
      const texts = [plot.title, ...plot.axes.map((axis) => axis.label)];
      card.element.toggleAttribute("hidden", isLarge ? plot.id !== large : !matchesSearch(texts, search));
    }
    for (const entry of entries) this.#updateCard(entry);
    const listRequests = (isListed) => entries.filter(isListed).map(({ card }) => card.getRequest());
    this.#subscribe(
      listRequests((entry) => entry.isVisible),
      listRequests((entry) => entry.plot.id in this.#settings.values),
    );
  }

  /** A card is dimmed unless its contents match its controls and the view in the header. */
  #updateCard(entry) {
    const { card, plot } = entry;
    const { isExact, compare, large, [plot.id]: plotSettings } = this.#settings.values;
    const request = JSON.stringify(card.getRequest());
    const slice = this.#view?.sliceByRequest.get(request);
    if (slice) entry.contents = { slice, summary: this.#view.summary, request };
    const { summary, request: shownRequest } = entry.contents ?? {};
    if (entry.isVisible && summary) {
      const earlierView = compare && this.#earlierView?.summary.id === compare ? this.#earlierView : null;
      const earlier = earlierView && { summary: earlierView.summary, slice: earlierView.sliceByRequest.get(request) };
      const earlierKey = earlier && [compare, earlier.summary.sequence, earlier.summary.normalization, !earlier.slice];
      const settings = [isExact, plotSettings, summary.normalization];
      const layout = [large, card.element.clientWidth];
      const key = JSON.stringify([summary.sequence, shownRequest, earlierKey, settings, layout]);
      if (key !== entry.renderedKey) card.render({ ...entry.contents, earlier, isExact });
      entry.renderedKey = key;
    }
    const isCurrent = entry.isVisible && shownRequest === request && summary.sequence === this.#view.summary.sequence;
    if (card.element.ariaBusy !== String(!isCurrent)) card.element.ariaBusy = !isCurrent;
  }

  #addCard(plot) {
    const card = new (plot.kind === "histogram" ? HistogramCard : NumberCard)(plot, this.#settings, this.#exportPdf);
    card.element.dataset.key = plot.id;
    this.#visibilityObserver.observe(card.element);
    return this.#entriesById.set(plot.id, { card }).get(plot.id);
  }

  #removeCard(id) {
    const { element } = this.#entriesById.get(id).card;
    this.#entriesById.delete(id);
    this.#visibilityObserver.unobserve(element);
    element.remove();
  }

  #updateVisibility(changes) {
    for (const { target, isIntersecting } of changes) {
      Object.assign(this.#entriesById.get(target.dataset.key) ?? {}, { isVisible: isIntersecting });
    }
    this.updateCards();
  }
}
