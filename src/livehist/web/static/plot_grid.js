// The cards of a query's plots. Only the cards in the viewport are subscribed to.

import { areEqual, createElement } from "./dom.js";
import { HistogramCard } from "./histogram_card.js";
import { NumberCard } from "./number_card.js";

export class PlotGrid {
  element = createElement("div.lh-grid");
  #cardsById = new Map();
  #visibilityByElement = new WeakMap();
  #observer = new IntersectionObserver((entries) => this.#updateVisibility(entries));
  #view = { summary: {}, slices: [] };
  #contentKeyByCard = new WeakMap();
  #subscribedRequests;
  #subscribe;

  constructor(subscribe) {
    this.#subscribe = subscribe;
  }

  setPlots(plots) {
    const ids = new Set(plots.map((plot) => plot.id));
    for (const id of this.#cardsById.keys()) if (!ids.has(id)) this.#removeCard(id);
    plots.forEach((plot, index) => {
      const card = this.#cardsById.get(plot.id) ?? this.#addCard(plot);
      card.setPlot(plot);
      const currentElement = this.element.children[index] ?? null;
      if (currentElement !== card.element) this.element.insertBefore(card.element, currentElement);
    });
    this.#updateCards();
  }

  setView(view) {
    this.#view = view;
    this.#updateCards();
  }

  destroy() {
    for (const id of this.#cardsById.keys()) this.#removeCard(id);
  }

  #addCard(plot) {
    const onRequestChange = () => this.#updateCards();
    const card = plot.kind === "histogram" ? new HistogramCard(plot, onRequestChange) : new NumberCard(plot);
    this.#cardsById.set(plot.id, card);
    this.#observer.observe(card.element);
    return card;
  }

  #removeCard(id) {
    const card = this.#cardsById.get(id);
    this.#cardsById.delete(id);
    this.#observer.unobserve(card.element);
    card.element.remove();
    card.destroy?.();
  }

  #getContentKey(card) {
    return JSON.stringify([this.#view.summary.sequence, card.getRequest()]);
  }

  #isCurrent(card) {
    return this.#contentKeyByCard.get(card) === this.#getContentKey(card);
  }

  /** A card is dimmed unless its contents match its controls and the view in the header. */
  #updateCards() {
    for (const card of this.#cardsById.values()) {
      const slice = this.#view.slices.find(({ request }) => areEqual(request, card.getRequest()));
      if (slice && !this.#isCurrent(card)) {
        card.setSlice(slice);
        this.#contentKeyByCard.set(card, this.#getContentKey(card));
      }
      card.element.ariaBusy = !this.#isCurrent(card);
    }
    this.#updateSubscription();
  }

  #updateVisibility(entries) {
    for (const entry of entries) this.#visibilityByElement.set(entry.target, entry.isIntersecting);
    this.#updateSubscription();
  }

  #updateSubscription() {
    const cards = [...this.#cardsById.values()];
    if (!cards.some((card) => this.#visibilityByElement.has(card.element))) return;
    const requests = cards
      .filter((card) => this.#visibilityByElement.get(card.element))
      .filter((card) => !(this.#view.summary.is_final && this.#isCurrent(card)))
      .map((card) => card.getRequest());
    if (!areEqual(requests, this.#subscribedRequests)) this.#subscribe(requests);
    this.#subscribedRequests = requests;
  }
}
