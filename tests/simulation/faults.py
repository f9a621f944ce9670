"""Faults that last for a time. Each public method without parameters is an episode that a scenario can name."""

from livehist.worker.machine import FIRST_ATTACH_TIMEOUT_SECONDS

STEP_ACTIONS = ("crash", "crash", "pause", "isolation")


class FaultInjector:
    """Stays within the failure model: only a minority of the masters ever loses data."""

    def __init__(self, world, cluster):
        self._world = world
        self._cluster = cluster
        self._random = world.random
        self._nodes = [host for host in world.hosts.values() if host.role != "client"]
        masters = world.list_hosts("master")
        self._expendable_masters = self._random.sample(masters, len(masters) // 2)

    def start_faults(self):
        world = self._world
        world.faults_end_at = world.kernel.now + world.scenario.fault_seconds
        world.step_listeners.append(self._interrupt_step)
        for delay, name in world.scenario.episodes:
            world.loop.call_later(delay, self._start_episode, name)

    def crash_host(self):
        self._crash_hosts([self._choose_host()])

    def crash_site(self):
        self._crash_hosts(self._choose_site())

    def crash_cluster(self):
        self._crash_hosts(self._nodes)

    def pause_host(self):
        self._pause_hosts([self._choose_host()])

    def pause_site(self):
        self._pause_hosts(self._choose_site())

    def replace_disk(self):
        host = self._random.choice(self._world.list_hosts("submaster") + 2 * self._expendable_masters)
        self._crash_hosts([host])
        is_empty = self._random.random() < 0.5
        self._world.counts[f"fault: {'empty' if is_empty else 'old'} disk at a {host.role}"] += 1
        host.disk.restore_snapshot(is_empty)
        if host.store is not None:
            host.store.files.clear()

    def isolate_host(self):
        self._affect_links("partition", [self._choose_host()], self._nodes)

    def isolate_site(self):
        self._affect_links("partition", self._choose_site(), self._nodes)

    def isolate_worker_from_peers(self):
        self._affect_links("partition", [self._choose_host(["worker"])], self._world.list_hosts("worker"))

    def isolate_all_workers_from_peers(self):
        for host in (workers := self._world.list_hosts("worker")):
            self._affect_links("partition", [host], workers)

    def depose_leader(self):
        self._affect_hosts("metadata outage", [self._choose_host(["master"])])

    def isolate_master_from_sites(self):
        self._affect_links("partition", [self._choose_host(["master"])], self._world.list_hosts("submaster"))

    def cut_link(self):
        self._affect_links("partition", [self._choose_host()], [self._random.choice(list(self._world.hosts.values()))])

    def delay_link(self):
        self._affect_links("delayed link", [self._choose_host()], self._nodes)

    def slow_down_link(self):
        self._affect_links("slow link", self._random.choice([[self._choose_host()], self._choose_site()]), self._nodes)

    def slow_down_worker(self):
        for host in self._random.choice([[self._choose_host(["worker"])], self._choose_site()]):
            self._world.set_condition(("slow worker", host), self._draw_duration([]))

    def slow_down_disk(self):
        self._affect_hosts("slow disk", [self._choose_host(["master", "submaster"])])

    def fill_disk(self):
        hosts = [self._choose_host(["master", "submaster"])]
        self._affect_hosts("full disk", self._random.choice([hosts, hosts, self._world.list_hosts("master")]))

    def disconnect_metadata(self):
        self._affect_hosts("metadata outage", self._world.list_hosts("master"))

    def fail_root(self):
        root = self._random.choice(self._world.scenario.root_names)
        self._world.set_condition(("root outage", root), self._draw_duration([]))

    def step_wall_clock(self):
        self._choose_host().clock.wall_offset += self._random.uniform(-86400, 86400)

    def destroy_hosts(self):
        """Remove a host or a site permanently, together with the data that only it stores."""
        world = self._world
        for host in self._random.choice([[self._choose_host()], [self._choose_host()], self._choose_site()]):
            if host.role != "master" or host in self._expendable_masters:
                world.trace(f"DESTROY {host}")
                host.is_destroyed = True
                host.process.kill()
                # A worker that restarts without its sub-master waits before it tries another site.
                attach_seconds = world.faults_end_at - world.kernel.now + FIRST_ATTACH_TIMEOUT_SECONDS * 1.25
                world.disturb_hosts([host], attach_seconds * (host.role == "submaster"))

    def _start_episode(self, name):
        self._world.counts[f"fault: {name.replace('_', ' ')}"] += 1
        self._world.trace(f"FAULT {name}")
        getattr(self, name)()

    def _interrupt_step(self, step, host):
        world = self._world
        rate = world.scenario.step_rates.get(step)
        if not (rate and host.process.is_alive and world.kernel.now < world.faults_end_at):
            return
        if self._random.random() < rate:
            is_deposed = world.scenario.focus == "failover" and host in self._cluster.list_leaders()
            action = "deposition" if is_deposed else self._random.choice(STEP_ACTIONS)
            world.counts[f"fault: {action} after {step}"] += 1
            world.trace(f"FAULT {action} after {step}")
            if action == "crash":
                self._crash_hosts([host])
            elif action == "deposition":
                self._affect_hosts("metadata outage", [host])
            elif action == "pause":
                self._pause_hosts([host])
            else:
                self._affect_links("partition", [host], self._nodes)

    def _choose_host(self, roles=("master", "submaster", "worker")):
        role = self._random.choice(roles)
        leaders = self._cluster.list_leaders() if role == "master" else []
        return self._random.choice(self._world.list_hosts(role) + 4 * leaders)

    def _choose_site(self):
        site = self._random.choice(self._world.scenario.sites)
        return [host for host in self._nodes if host.site == site]

    def _draw_duration(self, disturbed_hosts):
        """At least half of the durations are near or above the timeouts of the protocol."""
        ranges = [(3.0, 8.0), (8.0, 15.0)] if self._world.scenario.focus else [(0.01, 2.5), (2.5, 8.0)]
        seconds = self._world.draw_delay(*self._random.choice(ranges))
        self._world.disturb_hosts(disturbed_hosts, seconds)
        self._world.trace(f"FAULT affects {disturbed_hosts} for {seconds:.3f} s")
        return seconds

    def _crash_hosts(self, hosts):
        for host in hosts:
            if host.process.is_alive:
                host.process.kill()
                if host.disk is not None and self._random.random() < 0.5:
                    host.disk.lose_power()
                self._world.loop.call_later(self._draw_duration([host]), self._restart_host, host)

    def _restart_host(self, host):
        if not (host.is_destroyed or host.process.is_alive):  # The runner may have restored a destroyed host.
            self._cluster.start_host(host)

    def _pause_hosts(self, hosts):
        seconds = self._draw_duration(hosts)
        for host in hosts:
            host.process.pause()
            self._world.loop.call_later(seconds, host.process.resume)

    def _affect_hosts(self, condition, hosts):
        seconds = self._draw_duration(hosts)
        for host in hosts:
            self._world.set_condition((condition, host), seconds)

    def _affect_links(self, condition, hosts, other_hosts):
        outbound = [(host, other) for host in hosts for other in other_hosts if other not in hosts]
        inbound = [(other, host) for host, other in outbound]
        direction, links = self._random.choice([("from", outbound), ("to", inbound), ("at", outbound + inbound)])
        self._world.trace(f"FAULT {condition} {direction} {hosts}, other side {other_hosts}")
        seconds = self._draw_duration(hosts + other_hosts * (len(other_hosts) == 1))
        for link in links:
            self._world.set_condition((condition, *link), seconds)
