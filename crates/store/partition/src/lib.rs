//! A partition: decides writes in turn, replicates them and has them ordered.
