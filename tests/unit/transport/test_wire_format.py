import contextlib
import random
import socket
import tracemalloc

import pytest
from pyroaring import BitMap

from livehist.errors import InvalidRequestError, ProtocolError
from livehist.model import codec
from livehist.model.client_messages import GetView, OutputSelection, RegisterDataset
from livehist.model.control_messages import Directive
from livehist.model.job_directives import JobDirective
from livehist.model.message import Message
from livehist.transport import frames
from livehist.transport.addresses import is_loopback, join_address, split_address
from livehist.transport.bulk import BulkSocket
from livehist.transport.frames import Accepted, Bulk, Envelope, Failure, Hello, OneWay, Stripe

KEY = bytes(range(32))
FRAMES = [
    Hello("token", None),
    Accepted(),
    OneWay(b"message"),
    Envelope(b"message", bytearray(b"payload"), Bulk([5, 1 << 20], KEY), Stripe(b"id", 3, 1 << 30)),
    Failure("NotFoundError", "text", False),
]
MESSAGES = [
    RegisterDataset("dy", {"weights": [1.5, {"year": 2018}]}),
    GetView("id", selections=(OutputSelection(("met", 1), ("keep", 2)),)),
    Directive(
        "a",
        "b",
        1,
        "c",
        1,
        0.0,
        {"job": JobDirective(revoked=BitMap([1, 5, 70_000]) | BitMap(range(200_000, 300_000)))},
    ),
]


def generate_mutations(samples, count):
    generator = random.Random(1)
    # The last four declare an array, a map, bytes and a string of 2**31 - 1 items.
    insertions = [b"", b"\x91" * 5000, *(bytes([marker]) + b"\x7f\xff\xff\xff" for marker in b"\xdd\xdf\xc6\xdb")]
    for _ in range(count):
        data = bytearray(generator.choice(samples))
        for _ in range(generator.randint(1, 3)):
            index = generator.randint(0, len(data))
            data[index : index + 1] = (
                generator.choice(insertions) if generator.random() < 0.3 else generator.randbytes(1)
            )
        yield data


def test_version_12_encoding_is_stable():
    assert frames.encode_frame(Hello("t", None)) == b"LH\x0c\x00\x07\x00\x00\x00\x95\x00\xa1t\xc0\xc0\xc2"
    assert [frames.decode_body(frames.encode_frame(frame)[frames.PREFIX.size :]) for frame in FRAMES] == FRAMES


@pytest.mark.parametrize(
    ("decode", "samples"),
    [
        (frames.decode_body, [frames.encode_frame(frame)[frames.PREFIX.size :] for frame in FRAMES]),
        (lambda data: codec.decode(data, Message), list(map(codec.encode, MESSAGES))),
    ],
    ids=["frames", "messages"],
)
def test_mutated_input_is_decoded_or_refused_in_bounded_memory(decode, samples):
    decoded_count = 0
    tracemalloc.start()
    try:
        for data in generate_mutations(samples, 30_000):
            with contextlib.suppress(ProtocolError):
                decode(data)
                decoded_count += 1
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert 0 < decoded_count < 30_000
    assert peak_bytes < 10_000_000


def encrypt_records(records):
    sender, receiver = socket.socketpair()
    with sender, receiver:
        BulkSocket(sender, bytearray(), 30).send_records(records, KEY)
        return receiver.recv(4096)


def decrypt_records(ciphertext, sizes):
    destination = memoryview(bytearray(sum(sizes)))
    sender, receiver = socket.socketpair()
    with sender:
        sender.sendall(ciphertext[5:])
    with receiver:
        BulkSocket(receiver, bytearray(ciphertext[:5]), 30).receive_records(Bulk(sizes, KEY), destination)
    return bytes(destination)


def test_encrypted_records_cannot_be_read_changed_reordered_or_truncated():
    ciphertext = encrypt_records([b"payload0", b"payload1"])
    assert b"payload" not in ciphertext
    assert decrypt_records(ciphertext, [8, 8]) == b"payload0payload1"
    first, second = ciphertext[:24], ciphertext[24:]
    for modified in (second + first, first + first, bytes([first[0] ^ 1]) + ciphertext[1:]):
        with pytest.raises(ProtocolError, match="failed authentication"):
            decrypt_records(modified, [8, 8])
    with pytest.raises(ConnectionResetError):
        decrypt_records(first, [8, 8])


def test_addresses():
    assert split_address(join_address("::1", 7400)) == ("::1", 7400)
    assert all(map(is_loopback, ["localhost", "127.3.2.1", "::1"]))
    assert not any(map(is_loopback, ["0.0.0.0", "::", "192.0.2.1", "localhost.example.org", "127.0.0.1.example.org"]))
    for address in ("host", "host:", ":7400", "host:65536", "host:-1"):
        with pytest.raises(InvalidRequestError, match="host:port"):
            split_address(address)
