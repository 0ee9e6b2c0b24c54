//! Random operations on a region, against a model in which every member has plain pages.

use super::*;
use crate::memory::Arena;
use crate::sys::GUEST_RANGE;
use std::cell::Cell;
use std::rc::Rc;

const PAGES: u64 = 96;
const START: u64 = GUEST_RANGE.start;

#[derive(Clone)]
struct ModelPage {
    byte: Rc<Cell<u8>>,
    access: Access,
    is_shared: bool,
}

fn private(byte: u8, access: Access) -> ModelPage {
    ModelPage { byte: Rc::new(byte.into()), access, is_shared: false }
}

/// Faults as the processor would. Says whether the access goes through in the end.
fn reach(region: &mut Region, page: u64, stores: bool) -> bool {
    for _ in 0..4 {
        let real = region.real.at(page).unwrap();
        if real.allows_stores() || real != Access::None && !stores {
            return true;
        } else if !region.handle_fault(page) {
            return false;
        }
    }
    panic!("the access faults for ever");
}

#[test]
fn every_member_sees_its_own_pages_with_its_own_rights() {
    let _arena = Arena::acquire();
    for seed in 0..40 {
        let mut draws = 0_u64;
        let mut below = |limit: u64| {
            draws += 1;
            xxhash_rust::xxh3::xxh3_64_with_seed(&draws.to_le_bytes(), seed) % limit
        };
        let mut region = Region::new(START + (1 << 30)..START + (2 << 30));
        pages::map(START..START + PAGES * PAGE, Access::None, None);
        region.real.note(START..START + PAGES * PAGE, Access::None);
        let empty = Vec::from_iter((0..PAGES).map(|_| private(0, Access::None)));
        let mut model = BTreeMap::from([(region.join(), empty)]);
        for _ in 0..4_000 {
            let count = model.len() as u64;
            let (&member, own) = model.iter_mut().nth(below(count) as usize).unwrap();
            let busy = 1 + below(PAGES);
            let (first, byte) = (below(busy), below(4) as u8);
            let (page, longest) = (START + first * PAGE, 1 + below(PAGES - first));
            let length = 1 + below(longest);
            let (range, some) =
                (page..page + length * PAGE, first as usize..(first + length) as usize);
            let access = [Access::None, Access::Read, Access::All, Access::All][below(4) as usize];
            let (it, mut seen) = (own[some.start].clone(), [0]);
            match below(20 + 10 * seed) {
                0 if count < 5 => {
                    let shared = Some(range).filter(|_| byte == 0);
                    own[some].iter_mut().for_each(|it| it.is_shared |= shared.is_some());
                    let copy = |it: &ModelPage| match it.is_shared {
                        true => it.clone(),
                        false => private(it.byte.get(), it.access),
                    };
                    let pages = own.iter().map(copy).collect();
                    model.insert(region.fork(member, shared), pages);
                }
                1 if count > 1 => {
                    region.leave(member);
                    model.remove(&member);
                }
                2 | 3 => {
                    region.protect(member, range, access);
                    own[some].iter_mut().for_each(|it| it.access = access);
                }
                4 => {
                    region.reset(member, range, &[byte], access, pages::clear);
                    own[some.clone()].fill_with(|| private(0, access));
                    own[some.start].byte.set(byte);
                }
                5 | 6 => {
                    region.write(member, page, &[byte], it.access != Access::All);
                    it.byte.set(byte);
                }
                7..=9 if it.access != Access::None => {
                    region.read(member, page, &mut seen);
                    assert_eq!(seen, [it.byte.get()]);
                    let mut whole = [0; PAGE as usize];
                    whole[0] = byte;
                    assert_eq!(region.holds(member, page, &whole), seen == [byte]);
                    assert_eq!(region.not_zero(member, page..page + PAGE).is_empty(), seen == [0]);
                }
                choice => {
                    let stores = choice % 2 == 0;
                    region.enter(member);
                    let is_allowed =
                        it.access == Access::All || it.access == Access::Read && !stores;
                    assert_eq!(reach(&mut region, page, stores), is_allowed);
                    if is_allowed {
                        pages::read(page, &mut seen);
                        assert_eq!(seen, [it.byte.get()]);
                    }
                    if is_allowed && stores {
                        pages::write(page, &[byte]);
                        it.byte.set(byte);
                    }
                }
            }
        }
    }
}
