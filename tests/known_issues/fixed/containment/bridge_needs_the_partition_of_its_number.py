"""A partition that is down holds up only those who need its rooms or accounts.

A bridge's user and its room are on healthy partitions. The three stores that keep the pointer to its last transaction are killed, and the
workers restart in turn. The fault is that the bridge is not sent the next message. With `--control` only two are killed.
"""

from cases import verdict
from stranded_bridge import restart_without

verdict(lambda: restart_without("bridge/1"))
