"""Consecutive buffers, each padded to 8 bytes so that arrays stay aligned."""

from collections.abc import Iterable

from livehist.model.codec import Buffer


def compute_padded_size(sizes: Iterable[int]) -> int:
    return sum(size + -size % 8 for size in sizes)


def pad_sections(sections: Iterable[Buffer]) -> list[Buffer]:
    return [part for section in sections for part in (section, bytes(-len(section) % 8)) if len(part)]


class SectionReader:
    def __init__(self, data: memoryview) -> None:
        self.remaining = data

    def read_section(self, size: int) -> memoryview:
        section, self.remaining = self.remaining[:size], self.remaining[size + -size % 8 :]
        return section

    def read_sections(self, sizes: Iterable[int]) -> list[Buffer]:
        return [self.read_section(size) for size in sizes]
