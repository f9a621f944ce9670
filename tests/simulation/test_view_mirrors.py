"""Seeds in which every client asks for its views' content from a random master."""

from collections import Counter

from msgspec.structs import replace

from livehist.errors import NotFoundError, UnavailableError
from livehist.model.client_messages import GetMirroredView, GetView
from livehist.transport.interface import Response
from tests.simulation.network import SimulatedNetwork
from tests.simulation.runner import run_seed

SEED_COUNT = 25


def test_views_from_followers_are_those_of_their_commits(monkeypatch):
    call, counts = SimulatedNetwork.call, Counter()

    async def call_with_mirror(network, address, message, payload=(), **options):
        if isinstance(message, GetView):
            mirror = network.world.random.choice(network.world.list_hosts("master")).name
            response = await call(network, address, replace(message, mirror_address=mirror), **options)
            if not getattr(response.message, "mirror_key", ""):
                return response
            try:
                mirrored = await call(network, mirror, GetMirroredView(response.message.mirror_key), timeout=1.5)
                counts["sent by a follower"] += 1
                return Response(response.message, mirrored.payload)
            except (NotFoundError, UnavailableError):
                counts["repeated at the leader"] += 1
        return await call(network, address, message, payload, **options)

    monkeypatch.setattr("livehist.master.view_mirrors.MIN_MIRRORED_BYTES", 0)
    monkeypatch.setattr("livehist.master.view_mirrors.MIN_REQUEST_COUNT", 0)
    monkeypatch.setattr(SimulatedNetwork, "call", call_with_mirror)
    assert [outcome.error for outcome in map(run_seed, range(SEED_COUNT)) if outcome.error] == []
    assert counts["sent by a follower"]
