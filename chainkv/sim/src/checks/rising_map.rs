//! A map for keys that mostly come in rising order, and are mostly looked up soon afterwards. A
//! hash table would scatter them, and miss the cache for each.

pub struct RisingMap<V>(Vec<(u64, V)>);

impl<V> Default for RisingMap<V> {
    fn default() -> RisingMap<V> {
        RisingMap(Vec::new())
    }
}

impl<V> RisingMap<V> {
    pub fn get(&self, key: u64) -> Option<&V> {
        self.find(key).ok().map(|place| &self.0[place].1)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.0.iter().map(|(_, value)| value)
    }

    /// Adds a key, unless it is there already, in which case its value is given instead.
    pub fn add(&mut self, key: u64, value: V) -> Option<&V> {
        match self.find(key) {
            Ok(place) => Some(&self.0[place].1),
            Err(place) => {
                self.0.insert(place, (key, value));
                None
            }
        }
    }

    fn find(&self, key: u64) -> Result<usize, usize> {
        let Some(&(last, _)) = self.0.last().filter(|&&(last, _)| key <= last) else {
            return Err(self.0.len());
        };
        // Keys are distinct, so it cannot lie further back than this.
        let first = (self.0.len() as u64 - 1).saturating_sub(last - key) as usize;
        if self.0[first].0 == key {
            return Ok(first);
        }
        let place = self.0[first..].binary_search_by_key(&key, |&(key, _)| key);
        place.map(|place| first + place).map_err(|place| first + place)
    }
}

#[cfg(test)]
mod tests {
    use super::RisingMap;
    use reprise::Rng;
    use std::collections::BTreeMap;

    #[test]
    fn it_answers_as_an_ordinary_map_does_whatever_the_order_of_keys() {
        let (mut map, mut expected) = (RisingMap::default(), BTreeMap::new());
        let mut rng = Rng::new(1);
        for turn in 0..5_000 {
            let key =
                [turn + rng.below(40), rng.below(6_000), rng.next_u64()][turn as usize / 2_000];
            assert_eq!(map.get(key), expected.get(&key));
            assert_eq!(map.add(key, turn), expected.get(&key));
            expected.entry(key).or_insert(turn);
        }
    }
}
