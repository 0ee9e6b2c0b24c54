//! Users, groups and capabilities. They belong to a process, where Linux gives each thread its own.
//! Any one capability grants every privilege.

use super::{Answer, Kernel, fail};
use crate::errno::{EINVAL, EPERM, Errno};

/// Leaves an ID as it is.
pub(crate) const UNCHANGED: u32 = u32::MAX;

pub(super) const LAST_CAPABILITY: u64 = 40;
const CAPABILITY_VERSIONS: [u32; 3] = [0x1998_0330, 0x2007_1026, 0x2008_0522];

/// Whom a program runs as.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct User {
    /// The user's ID.
    pub id: u32,
    /// The ID of its group.
    pub group: u32,
}

impl Default for User {
    fn default() -> User {
        User { id: 1000, group: 1000 }
    }
}

/// Which of a process's IDs a call is about.
#[derive(Clone, Copy)]
pub(super) enum Ids {
    OfUser,
    OfGroup,
}

#[derive(Clone)]
pub(super) struct Credentials {
    /// The real, effective and saved ID, for each of [`Ids`].
    ids: [[u32; 3]; 2],
    groups: Vec<u32>,
    /// The effective, permitted and inheritable set.
    capabilities: [u64; 3],
}

impl Credentials {
    pub fn of(user: User) -> Credentials {
        let ids = [[user.id; 3], [user.group; 3]];
        let mut credentials = Credentials { ids, groups: Vec::new(), capabilities: [0; 3] };
        credentials.begin_program();
        credentials
    }

    pub fn ids(&self, which: Ids) -> [u32; 3] {
        self.ids[which as usize]
    }

    /// What `execve` does to them.
    pub fn begin_program(&mut self) {
        self.ids.iter_mut().for_each(|[_, effective, saved]| *saved = *effective);
        let all_for = |id: u32| if id == 0 { (2 << LAST_CAPABILITY) - 1 } else { 0 };
        let [real, effective, _] = self.ids[0].map(all_for);
        self.capabilities = [effective, real | effective, self.capabilities[2]];
    }

    fn follow_change_of_user(&mut self, old: [u32; 3], keeps_capabilities: bool) {
        let (new, [effective, permitted, _]) = (self.ids[0], &mut self.capabilities);
        if old.contains(&0) && !new.contains(&0) && !keeps_capabilities {
            (*effective, *permitted) = (0, 0);
        }
        if (old[1] == 0) != (new[1] == 0) {
            *effective = if new[1] == 0 { *permitted } else { 0 };
        }
    }
}

impl Kernel {
    /// The effective user, who also owns every file.
    pub fn user(&self) -> User {
        let Some(process) = self.processes.get(self.current_process) else {
            return self.first_user;
        };
        let [[_, id, _], [_, group, _]] = process.credentials.ids;
        User { id, group }
    }

    pub fn is_privileged(&self) -> bool {
        let process = self.processes.get(self.current_process);
        process.map_or(self.first_user.id == 0, |it| it.credentials.capabilities[0] != 0)
    }

    pub(super) fn ids(&self, which: Ids) -> [u32; 3] {
        self.process().credentials.ids(which)
    }

    /// As `setresuid`.
    pub(super) fn set_ids(&mut self, which: Ids, wanted: [u32; 3]) -> Answer {
        let old = self.ids(which);
        let new = [0, 1, 2].map(|it| if wanted[it] == UNCHANGED { old[it] } else { wanted[it] });
        if !self.is_privileged() && new.iter().any(|id| !old.contains(id)) {
            return fail(EPERM);
        }
        let process = self.process_mut();
        process.credentials.ids[which as usize] = new;
        if let Ids::OfUser = which {
            let keeps = process.preferences.get(&libc::PR_SET_KEEPCAPS) == Some(&1);
            process.credentials.follow_change_of_user(old, keeps);
        }
        Ok(0)
    }

    /// As `setuid`.
    pub(super) fn set_id(&mut self, which: Ids, id: u32) -> Answer {
        let others = if self.is_privileged() { id } else { UNCHANGED };
        if id == UNCHANGED { fail(EINVAL) } else { self.set_ids(which, [others, id, others]) }
    }

    /// As `setreuid`.
    pub(super) fn set_two_ids(&mut self, which: Ids, real: u32, effective: u32) -> Answer {
        let [old_real, old_effective, _] = self.ids(which);
        let saves = real != UNCHANGED || ![UNCHANGED, old_real].contains(&effective);
        let effective = if effective == UNCHANGED { old_effective } else { effective };
        self.set_ids(which, [real, effective, if saves { effective } else { UNCHANGED }])
    }

    /// How many halves of each set a header's version has. A wrong version is corrected.
    fn capability_halves(&self, header: u64) -> Result<u64, Errno> {
        let version: u32 = self.memory().read(header)?;
        if !CAPABILITY_VERSIONS.contains(&version) {
            return self.memory().write(header, CAPABILITY_VERSIONS[2]).and(Err(EINVAL));
        }
        Ok(if version == CAPABILITY_VERSIONS[0] { 1 } else { 2 })
    }

    pub(super) fn capget(&mut self, header: u64, out: u64) -> Answer {
        let halves = match self.capability_halves(header) {
            // This is how a program asks for the kernel's version.
            Ok(_) | Err(EINVAL) if out == 0 => 0,
            halves => halves?,
        };
        for half in 0..halves {
            let sets = self.process().credentials.capabilities.map(|it| (it >> (32 * half)) as u32);
            self.memory().write(out.wrapping_add(12 * half), sets)?;
        }
        Ok(0)
    }

    pub(super) fn capset(&mut self, header: u64, sets: u64) -> Answer {
        let mut new = [0; 3];
        for half in 0..self.capability_halves(header)? {
            let given: [u32; 3] = self.memory().read(sets.wrapping_add(12 * half))?;
            new = [0, 1, 2].map(|it| new[it] | u64::from(given[it]) << (32 * half));
        }
        let [_, permitted, inheritable] = self.process().credentials.capabilities;
        if new[0] & !new[1] | new[1] & !permitted | new[2] & !(permitted | inheritable) != 0 {
            return fail(EPERM);
        }
        self.process_mut().credentials.capabilities = new;
        Ok(0)
    }

    pub(super) fn getgroups(&mut self, room: i32, out: u64) -> Answer {
        let groups = &self.process().credentials.groups;
        if room != 0 && room < groups.len() as i32 {
            return fail(EINVAL);
        } else if room != 0 && !groups.is_empty() {
            self.memory().write_bytes(out, bytemuck::cast_slice(groups))?;
        }
        Ok(groups.len() as u64)
    }

    pub(super) fn setgroups(&mut self, count: u32, list: u64) -> Answer {
        const GROUPS_MAX: u32 = 65_536;
        if !self.is_privileged() {
            return fail(EPERM);
        } else if count > GROUPS_MAX {
            return fail(EINVAL);
        }
        let groups = (0..count.into()).map(|it: u64| self.memory().read(list.wrapping_add(4 * it)));
        let mut groups: Vec<u32> = groups.collect::<Result<_, _>>()?;
        groups.sort_unstable();
        self.process_mut().credentials.groups = groups;
        Ok(0)
    }
}
