"""The forked children of an analysis share its executor's channel, and each receives the reply to its own request."""

import multiprocessing
import socket

import pytest

from livehist.executor.protocol import ReadRemote, ReadReply
from livehist.executor.sources import ReadChannel
from livehist.system.channel import BlockingChannel

CONTEXT = multiprocessing.get_context("fork")


@pytest.fixture(name="channels")
def create_channels():
    ends = [BlockingChannel(end.detach()) for end in socket.socketpair()]
    yield ReadChannel(ends[0]), ends[1]
    for end in ends:
        end.socket.close()


def check_reply(channel, position):
    assert bytes(channel.call_daemon(ReadRemote(position))[0]) == bytes([position])


def test_second_child_waits_for_the_reply_to_the_first(channels):
    channel, daemon = channels
    children = [CONTEXT.Process(target=check_reply, args=(channel, position), daemon=True) for position in range(2)]
    children[0].start()
    assert daemon.receive(ReadRemote)[0].position == 0
    children[1].start()
    assert not daemon.wait_until_readable(1)
    daemon.send(ReadReply(sizes=(1,)), [b"\0"])
    assert daemon.receive(ReadRemote)[0].position == 1
    daemon.send(ReadReply(sizes=(1,)), [b"\1"])
    for child in children:
        child.join()
        assert child.exitcode == 0


def test_reply_to_a_killed_child_reaches_no_other_process(channels):
    channel, daemon = channels
    (child := CONTEXT.Process(target=check_reply, args=(channel, 0), daemon=True)).start()
    daemon.receive(ReadRemote)
    child.kill()
    child.join()
    daemon.send(ReadReply(sizes=(1,)), [b"\0"])
    with pytest.raises(ConnectionError, match="child process"):
        channel.call_daemon(ReadRemote(1))
