//! Lays sorted changes over sorted rows, lazily and from either end.

use std::cmp::Ordering;

use bytes::Bytes;

/// An iterator that can be looked into from both ends.
struct Ends<I: Iterator> {
    inner: std::iter::Fuse<I>,
    held: [Option<I::Item>; 2],
}

impl<V: 'static, I: DoubleEndedIterator<Item = (Bytes, V)>> Ends<I> {
    fn new(inner: I) -> Self {
        Self { inner: inner.fuse(), held: [None, None] }
    }

    fn peek(&mut self, back: bool) -> Option<&Bytes> {
        let end = usize::from(back);
        if self.held[end].is_none() {
            let next = if back { self.inner.next_back() } else { self.inner.next() };
            self.held[end] = next.or_else(|| self.held[1 - end].take());
        }
        self.held[end].as_ref().map(|(key, _)| key)
    }

    fn take_peeked(&mut self, back: bool) -> Option<I::Item> {
        self.held[usize::from(back)].take()
    }
}

pub struct Merge<C: Iterator, R: Iterator> {
    changes: Ends<C>,
    rows: Ends<R>,
}

impl<V: 'static, C, R> Merge<C, R>
where
    C: DoubleEndedIterator<Item = (Bytes, Option<V>)>,
    R: DoubleEndedIterator<Item = (Bytes, V)>,
{
    pub fn new(changes: C, rows: R) -> Self {
        Self { changes: Ends::new(changes), rows: Ends::new(rows) }
    }

    fn step(&mut self, back: bool) -> Option<(Bytes, V)> {
        loop {
            let change_comes = match (self.changes.peek(back), self.rows.peek(back)) {
                (None, _) => Ordering::Greater,
                (_, None) => Ordering::Less,
                (Some(change), Some(row)) if back => row.cmp(change),
                (Some(change), Some(row)) => change.cmp(row),
            };
            match change_comes {
                Ordering::Greater => return self.rows.take_peeked(back),
                Ordering::Equal => drop(self.rows.take_peeked(back)),
                Ordering::Less => {}
            }
            if let Some((key, Some(value))) = self.changes.take_peeked(back) {
                return Some((key, value));
            }
        }
    }
}

impl<V: 'static, C, R> Iterator for Merge<C, R>
where
    C: DoubleEndedIterator<Item = (Bytes, Option<V>)>,
    R: DoubleEndedIterator<Item = (Bytes, V)>,
{
    type Item = (Bytes, V);

    fn next(&mut self) -> Option<Self::Item> {
        self.step(false)
    }
}

impl<V: 'static, C, R> DoubleEndedIterator for Merge<C, R>
where
    C: DoubleEndedIterator<Item = (Bytes, Option<V>)>,
    R: DoubleEndedIterator<Item = (Bytes, V)>,
{
    fn next_back(&mut self) -> Option<Self::Item> {
        self.step(true)
    }
}
