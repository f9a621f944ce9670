"""Helpers for the tests of the live pages."""

import re

from playwright.sync_api import expect

from livehist.testing.generator import write_file

EVENT_COUNT = 4000
FIRST_SERIES_COLOR = "#3f90da"


def register_dataset(client, roots, name, seed):
    for index, root in enumerate(roots.values()):
        write_file(root / name / f"{index}.root", seed=seed, file_index=index, event_count=EVENT_COUNT)
    client.register_dataset(name, f"{name}/*.root")


def get_card(page, title):
    return page.get_by_role("region", name=title, exact=True)


def show_card(page, title):
    card = get_card(page, title)
    card.scroll_into_view_if_needed()
    expect(card).to_have_attribute("aria-busy", "false")
    return card


def list_ticks(card, anchor):
    texts = card.locator(f'svg text[text-anchor="{anchor}"]').all_text_contents()
    return [float(text) for text in texts if re.fullmatch(r"[-.\de]+", text)]


def check_central_bin(card, expected_text):
    expect(card).to_have_attribute("aria-busy", "false")
    card.locator(".lh-pointer-area").hover()
    expect(card.locator(".lh-readout")).to_contain_text(expected_text)
