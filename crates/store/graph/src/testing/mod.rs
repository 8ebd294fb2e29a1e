//! Rooms held in memory, and random histories to play into them.
