from livehist.worker.executors.shares import Reservation, select_victim


def test_repeatedly_evicted_run_outlasts_a_suspended_one_of_its_user():
    suspended = Reservation(user="user_a", is_suspended=True, eviction_count=1)
    active = Reservation(user="user_a", eviction_count=2)
    assert select_victim({suspended: 494 << 20, active: 320 << 20}) is suspended


def test_victim_belongs_to_the_user_who_holds_the_most():
    small = [Reservation(user="user_a") for _ in range(3)]
    large = Reservation(user="user_b")
    assert select_victim({**dict.fromkeys(small, 100), large: 250}) in small
