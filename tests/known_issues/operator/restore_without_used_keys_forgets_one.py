"""As `fixed/restore/restore_forgets_a_later_key.py`, but the list of used keys is lost too."""

import runpy
import sys

sys.argv.append("--without-list")
runpy.run_module("fixed.restore.restore_forgets_a_later_key")
