//! A table that reuses its lowest free place, as descriptor numbers do.

use std::ops::{Index, IndexMut};

#[derive(Clone)]
pub(crate) struct Slab<T>(Vec<Option<T>>);

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Slab(Vec::new())
    }
}

impl<T> Slab<T> {
    pub fn insert(&mut self, value: T) -> usize {
        let place = self.first_free(0);
        self.put(place, value);
        place
    }

    pub fn first_free(&self, from: usize) -> usize {
        (from..).find(|&place| self.get(place).is_none()).expect("the table is finite")
    }

    pub fn put(&mut self, place: usize, value: T) -> Option<T> {
        self.0.resize_with(self.0.len().max(place + 1), || None);
        self.0[place].replace(value)
    }

    pub fn remove(&mut self, place: usize) -> Option<T> {
        self.0.get_mut(place)?.take()
    }

    #[inline]
    pub fn get(&self, place: usize) -> Option<&T> {
        self.0.get(place)?.as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, place: usize) -> Option<&mut T> {
        self.0.get_mut(place)?.as_mut()
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (usize, &T)> + Clone {
        self.0.iter().enumerate().filter_map(|(place, value)| Some((place, value.as_ref()?)))
    }

    #[inline]
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (usize, &mut T)> {
        self.0.iter_mut().enumerate().filter_map(|(place, value)| Some((place, value.as_mut()?)))
    }

    /// The places of the values that pass a test.
    pub fn find_all(&self, test: impl Fn(&T) -> bool) -> Vec<usize> {
        self.iter().filter(|(_, value)| test(value)).map(|(place, _)| place).collect()
    }
}

impl<T> Index<usize> for Slab<T> {
    type Output = T;

    #[inline]
    fn index(&self, place: usize) -> &T {
        self.get(place).expect("the place is in use")
    }
}

impl<T> IndexMut<usize> for Slab<T> {
    #[inline]
    fn index_mut(&mut self, place: usize) -> &mut T {
        self.get_mut(place).expect("the place is in use")
    }
}
