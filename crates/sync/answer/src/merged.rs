//! One response's list, made of the lists that many responses share.
//!
//! It refers to each list that it needs, however many commits brought them, and notes which of
//! their items it leaves out. No item is copied, sorted or rendered for it alone, unless its list
//! is too short to be worth sharing.

use std::{collections::hash_map::Entry, sync::Arc};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::{
    List,
    body::Writer,
    json::JsonText,
    list::{Form, ITEMS_PER_BLOCK, Item, LONG_LIST, Mask, Part, Style, Styles, hash},
};

/// Fewer items deflate better with the rest of the response.
const FEWEST_SPLICED: usize = 32;
const FEWEST_IN_BLOCK: u32 = 4;

/// No key is in two layers.
#[derive(Debug)]
pub struct Merged<T>(SmallVec<[Layer<T>; 1]>);

#[derive(Clone, Debug)]
pub(crate) struct Layer<T> {
    list: Arc<List<T>>,
    /// For each block. Empty while nothing is left out.
    left_out: Vec<Mask>,
}

impl<T> Default for Merged<T> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<T> From<Arc<List<T>>> for Merged<T> {
    fn from(list: Arc<List<T>>) -> Self {
        Self(SmallVec::from_buf([Layer { list, left_out: Vec::new() }]))
    }
}

impl<T: Item> Merged<T> {
    /// The last item for each key in `parts`.
    pub(crate) fn fold(parts: impl IntoIterator<Item = impl Into<Self>>) -> Self {
        let (mut all, mut count) = (Self::default(), 0);
        for part in parts.into_iter().map(Into::into).filter(|part: &Self| !part.is_empty()) {
            all.0.extend(part.0);
            count += 1;
        }
        if count > 1 {
            keep_last(&mut all.0);
        }
        all
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(Layer::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|layer| layer.len() == 0)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter().flat_map(|layer| layer.blocks().flat_map(|(_, block)| block.items()))
    }

    pub fn get(&self, key: (&str, &str)) -> Option<&T> {
        let (layer, place) = self.find(key)?;
        Some(&self.0[layer].list.items()[place])
    }

    /// Takes in `newer`, whose items replace those with the same keys.
    pub(crate) fn overlay(&mut self, newer: impl Into<Self>) {
        *self = Self::fold([std::mem::take(self), newer.into()]);
    }

    /// The same for a few items.
    pub(crate) fn extend(&mut self, items: impl IntoIterator<Item = T>) {
        let items = Vec::from_iter(items);
        if !items.is_empty() {
            items.iter().for_each(|item| self.remove(item.key()));
            self.0.push(Layer { list: List::unshared(items), left_out: Vec::new() });
        }
    }

    pub(crate) fn remove(&mut self, key: (&str, &str)) {
        if let Some((layer, place)) = self.find(key) {
            self.0[layer].leave_out(place);
        }
    }

    /// Removes every key of `other`.
    pub(crate) fn subtract(&mut self, other: &Self) {
        if !self.is_empty() && !other.is_empty() {
            let own = self.0.len();
            self.0.extend(other.0.iter().cloned());
            keep_last(&mut self.0);
            self.0.truncate(own);
        }
    }

    /// Takes out what is left of `list`.
    pub(crate) fn take(&mut self, list: &Arc<List<T>>) -> Self {
        let found = self.0.iter().position(|layer| Arc::ptr_eq(&layer.list, list));
        Self(found.map(|number| self.0.remove(number)).into_iter().collect())
    }

    pub(crate) fn layers(&mut self) -> &mut [Layer<T>] {
        &mut self.0
    }

    /// Roughly how much a response must render that no other has.
    pub(crate) fn unshared_bytes(&self, styles: Styles) -> usize {
        let len = self.len();
        let of_layer = |layer: &Layer<T>| {
            let (splices, style) = (len >= FEWEST_SPLICED, layer.style_among(len, styles));
            let lacking = layer.blocks().filter(|(number, block)| {
                !(splices && layer.list.has_rendered(*number, block.left_out, style))
            });
            let count: u32 = lacking.map(|(_, block)| block.len()).sum();
            count as usize * layer.list.bytes_per_item()
        };
        self.0.iter().map(of_layer).sum()
    }

    /// Writes the array. Items outside shared blocks are given to `alone`.
    pub(crate) fn write(&self, out: &mut Writer, alone: impl Fn(&mut Writer, &T)) {
        self.write_in(out, Styles::default(), |out, item, _| item.write(out), alone);
    }

    /// The same, where `shared` writes an item as all who are granted a style are shown it.
    pub(crate) fn write_in(
        &self,
        out: &mut Writer,
        styles: Styles,
        shared: impl Fn(&mut Vec<u8>, &T, Style),
        alone: impl Fn(&mut Writer, &T),
    ) {
        let len = self.len();
        out.array(|out| {
            for layer in &self.0 {
                let (splices, style) = (len >= FEWEST_SPLICED, layer.style_among(len, styles));
                let shared = |out: &mut Vec<u8>, item: &T| shared(out, item, style);
                for (number, block) in layer.blocks() {
                    out.break_if_long();
                    if splices && layer.list.is_shared() && block.len() >= FEWEST_IN_BLOCK {
                        let is_first = out.is_at_start();
                        let form = Form { left_out: block.left_out, style, is_first };
                        out.splice(&layer.list.rendered(number, form, shared));
                    } else {
                        block.items().for_each(|item| alone(out.element(), item));
                    }
                }
            }
        });
    }

    fn find(&self, key: (&str, &str)) -> Option<(usize, usize)> {
        let hash = (!self.0.is_empty()).then(|| hash(key))?;
        let mut newest_first = self.0.iter().enumerate().rev();
        newest_first.find_map(|(number, layer)| Some((number, layer.place_of(hash, || key)?)))
    }
}

/// Leaves out each item whose key a later layer has. The longest layer is only searched, so a
/// mass change costs no more than what came with it.
fn keep_last<T: Item>(layers: &mut [Layer<T>]) {
    let Some(longest) = (0..layers.len()).max_by_key(|number| layers[*number].len()) else {
        return;
    };
    let others = || layers.iter().enumerate().rev().filter(|(number, _)| *number != longest);
    let mut seen = FxHashMap::<u32, &T>::default();
    seen.reserve(others().map(|(_, layer)| layer.len()).sum());
    // The items whose hash was taken by another key.
    let mut alike = Vec::<&T>::new();
    let mut replaced = Vec::new();
    for (number, layer) in others() {
        for (hash, place) in layer.list.hashes().filter(|(_, place)| layer.holds(*place)) {
            let item = &layer.list.items()[place];
            let is_replaced = match seen.entry(hash) {
                Entry::Vacant(free) => {
                    free.insert(item);
                    false
                }
                Entry::Occupied(taken) => {
                    let is_same = |other: &&T| other.key() == item.key();
                    let is_known = is_same(taken.get()) || alike.iter().any(is_same);
                    alike.extend((!is_known).then_some(item));
                    is_known
                }
            };
            if is_replaced {
                replaced.push((number, place));
            } else if let Some(other) = layers[longest].place_of(hash, || item.key()) {
                replaced.push(if number < longest { (number, place) } else { (longest, other) });
            }
        }
    }
    replaced.into_iter().for_each(|(number, place)| layers[number].leave_out(place));
}

impl<T: Item> Layer<T> {
    /// Where all layers together have `items`. A few cost little to render in any style.
    fn style_among(&self, items: usize, styles: Styles) -> Style {
        if styles.asked == Style::STUBS && !self.list.has_deleted() {
            return Style::PLAIN;
        }
        if items < LONG_LIST { styles.asked } else { self.list.grant(styles) }
    }

    pub fn list(&self) -> &Arc<List<T>> {
        &self.list
    }

    pub fn leave_out(&mut self, place: usize) {
        self.masks()[place / ITEMS_PER_BLOCK] |= 1 << (place % ITEMS_PER_BLOCK);
    }

    /// `masks` has one for each block.
    pub fn leave_out_all(&mut self, masks: &[Mask]) {
        if masks.iter().any(|mask| *mask != 0) {
            self.masks().iter_mut().zip(masks).for_each(|(own, mask)| *own |= mask);
        }
    }

    fn masks(&mut self) -> &mut [Mask] {
        self.left_out.resize(self.list.items().len().div_ceil(ITEMS_PER_BLOCK), 0);
        &mut self.left_out
    }

    pub fn len(&self) -> usize {
        let left_out: u32 = self.left_out.iter().map(|mask| mask.count_ones()).sum();
        self.list.items().len() - left_out as usize
    }

    fn holds(&self, place: usize) -> bool {
        let mask = self.left_out.get(place / ITEMS_PER_BLOCK);
        mask.is_none_or(|mask| mask >> (place % ITEMS_PER_BLOCK) & 1 == 0)
    }

    fn place_of<'k>(&self, hash: u32, key: impl Fn() -> (&'k str, &'k str)) -> Option<usize> {
        self.list.place_of(hash, key).filter(|place| self.holds(*place))
    }

    fn blocks(&self) -> impl Iterator<Item = (usize, Part<'_, T>)> {
        let left_out = |number| self.left_out.get(number).copied().unwrap_or(0);
        let numbers = 0..self.list.items().len().div_ceil(ITEMS_PER_BLOCK);
        numbers.map(move |number| (number, self.list.part(number, left_out(number))))
    }
}
