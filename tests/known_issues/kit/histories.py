"""What a mix of disks from a cluster's past holds, by where the status placed each group at the time. No IO happens here."""

from dataclasses import dataclass, field

import xxhash


@dataclass
class Moment:
    """The cluster was in order, and each user had written this moment's number."""

    holders: dict[str, set[str]]
    parents: list[int]
    restores: int
    newcomers: set[tuple[str, str]] = field(default_factory=set)
    """Each group and node that joined it since the moment before. It may have left meanwhile, and is then another member."""

    def group_of(self, owner: str | None) -> str:
        """`None` stands for the log."""
        if owner is None:
            return "log"
        roots = len(self.holders) - 1 - len(self.parents)
        bits, partition = divmod(xxhash.xxh3_64_intdigest(owner.encode()) >> 32, roots)
        for child, parent in enumerate(self.parents, roots):
            if parent == partition:
                bits, partition = bits >> 1, child if bits & 1 else partition
        return f"partition-{partition}"

    def holders_of(self, owner: str | None) -> set[str]:
        return self.holders[self.group_of(owner)]


@dataclass
class Disks:
    moments: list[Moment]
    ages: dict[str, int]
    """The moment of each disk that is up and not empty."""

    def holding(self, owner: str | None) -> dict[str, int]:
        return {node: age for node, age in self.ages.items() if node in self.moments[age].holders_of(owner)}

    def kept_until(self, owner: str) -> int:
        """The last moment that every copy of the owner's rows has, or -1 if there is no copy."""
        return min(self.holding(owner).values(), default=-1)

    def has_majority(self, owner: str | None) -> bool:
        """Whether two copies are still members, as far as any disk of the group or of its ancestors knows."""
        copies, groups = self.holding(owner), {it.group_of(owner) for it in self.moments}
        knowing = (age for node, age in self.ages.items() for it in groups if node in self.moments[age].holders.get(it, ()))
        newest = max(knowing, default=0)
        restores = self.moments[newest].restores

        def stayed(node: str) -> bool:
            since = self.moments[copies[node] : newest + 1]
            came_back = any((it.group_of(owner), node) in it.newcomers for it in since[1:])
            return not came_back and all(node in it.holders_of(owner) and it.restores == restores for it in since)

        return sum(map(stayed, copies)) >= 2

    def are_of_one_history(self) -> bool:
        return len({self.moments[age].restores for age in self.ages.values()}) == 1
