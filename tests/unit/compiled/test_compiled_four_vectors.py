import awkward as ak
import numpy as np
import pytest
import vector
from numba.core.errors import TypingError

import livehist
from livehist import FourVector


def generate_particles(seed):
    generator = np.random.default_rng(seed)
    limits = {"pt": (1, 200), "eta": (-4, 4), "phi": (-np.pi, np.pi), "mass": (1, 30)}
    return ak.zip({name: generator.uniform(*pair, 500) for name, pair in limits.items()})


def list_coordinates(item):
    return item.pt, item.eta, item.phi, item.mass, item.px, item.py, item.pz, item.energy


def compute_distances(a, b):
    return a.deltaR(b), a.deltaphi(b), (a + b).deltaR(b), a.deltaphi(a + b)


@pytest.mark.parametrize(
    "compute",
    [
        lambda a, b: list_coordinates(a + b + a),
        lambda a, b: list_coordinates((a + b) - (b + b)),
        lambda a, b: list_coordinates(a * 1.5) + list_coordinates(2 * a + b / 3),
        lambda a, b: list_coordinates((a + b) * -2),
        compute_distances,
    ],
)
def test_operations_equal_those_of_vector(compute):
    first, second = generate_particles(1), generate_particles(2)
    rows = livehist.jit(lambda a, b: [compute(a[index], b[index]) for index in range(len(a))])(first, second)
    expected = compute(*(vector.Array(item).to_pxpypzenergy() for item in (first, second)))
    np.testing.assert_allclose(np.transpose(rows), [item.to_numpy() for item in expected], rtol=1e-8, atol=1e-10)


def test_constructors_accumulation_and_lists():
    @livehist.jit
    def compute_masses(particles):
        total, items = particles[0], [livehist.FourVector(item) for item in particles[:2]]
        for item in particles[1:2]:
            total += item
        polar = FourVector(total.pt, total.eta, mass=total.mass, phi=total.phi)
        cartesian = FourVector(energy=polar.energy, px=polar.px, py=polar.py, pz=polar.pz)
        return total.mass, cartesian.mass, sum(items, FourVector()).mass, sum(particles[:2], FourVector()).mass

    particles = generate_particles(3)
    first, second = vector.Array(particles)[:2]
    assert compute_masses(particles) == pytest.approx([(first + second).mass] * 4)


def test_scaling_keeps_polar_coordinates_exact():
    particles = generate_particles(4)
    rows = livehist.jit(lambda items: [list_coordinates(item * 1.03)[:4] for item in items])(particles)
    assert rows == [(item["pt"] * 1.03, item["eta"], item["phi"], item["mass"] * 1.03) for item in particles.tolist()]


def test_operations_need_only_their_own_fields():
    events = ak.Array([{"MET_phi": 3.0, "Jet_phi": [-3.0], "Jet_eta": [1.0], "Jet_delta_r": [7.0]}])
    compute = livehist.jit(lambda events: (events[0].Jet[0].delta_phi(events[0].MET), events[0].Jet[0].delta_r))
    assert compute(events) == pytest.approx((2 * np.pi - 6, 7))
    with pytest.raises(AttributeError, match=r"events\.MET has no field 'eta'"):
        livehist.jit(lambda events: events[0].MET.deltaR(events[0].Jet[0]))(events)


def test_missing_records_and_invalid_arguments_raise():
    particles = ak.pad_none(generate_particles(5)[:1], 2, axis=0)
    for compute in (lambda a, i: (a[0] - a[i]).pt, lambda a, i: a[0].delta_r(a[i]), lambda a, i: a[i].delta_r(a[0])):
        assert livehist.jit(compute)(particles, 0) == 0
        with pytest.raises(TypeError, match="None"):
            livehist.jit(compute)(particles, 1)
    with pytest.raises(TypingError, match=r"FourVector takes the arguments \(pt, eta, phi, mass\)"):
        livehist.jit(lambda: FourVector(1.0, 2.0, 3.0, energy=4.0).pt)()
    with pytest.raises(TypingError, match="a FourVector has no identity"):
        livehist.jit(lambda: [item is not item for item in [FourVector()]])()
    with pytest.raises(TypeError, match=r"only in livehist\.jit"):
        FourVector()
