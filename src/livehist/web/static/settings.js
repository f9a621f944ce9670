// What the user has chosen on a page: `search`, `isExact`, `isNormalized`, `normalization`, `compare`, `large`, and an
// object for each changed plot ID.

export class Settings {
  onChange = () => {};
  #save;

  /** `text` is what `save` received earlier. If it is damaged, as in a truncated URL, the defaults apply. */
  constructor(text, save) {
    try {
      this.values = { ...JSON.parse(decodeURIComponent(text)) };
    } catch {
      this.values = {};
    }
    this.#save = save;
  }

  update(changes) {
    this.values = JSON.parse(JSON.stringify({ ...this.values, ...changes })); // Drops undefined values.
    this.#save(encodeURIComponent(JSON.stringify(this.values)));
    this.onChange();
  }
}
