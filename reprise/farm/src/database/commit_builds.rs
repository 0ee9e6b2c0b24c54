//! The builds that stand for a commit when a change is compared with it.

use crate::api::CommitBuild;
use crate::database::sql::{Json, values};
use crate::database::state::Progress;
use crate::database::{Database, Error};

impl Database {
    /// Those that are still here, the best first: a branch's first build of the commit comes before one that
    /// was compiled later, as a base.
    pub fn builds_of_commit(&self, commit: &str) -> Result<Vec<CommitBuild>, Error> {
        CommitBuild::check_commit(commit).map_err(Error::Invalid)?;
        let of_branches =
            "SELECT system, package, build, state FROM commits JOIN progress USING (campaign)
                           JOIN builds ON builds.id = build
                           WHERE commits.id = $1 ORDER BY campaign";
        let of_bases = "SELECT system, package, build FROM bases JOIN builds ON builds.id = build
                        WHERE revision = $1";
        self.pool.read(|sql| {
            let mut builds = Vec::new();
            for (system, package, build, Json(hunt)) in sql.rows(of_branches, values![commit])? {
                let Progress { source, .. } = hunt;
                let description = source.map(|source| source.description);
                let package = description.filter(|path| !path.is_empty()).unwrap_or(package);
                builds.push(CommitBuild { system, package, build });
            }
            for (system, package, build) in sql.rows(of_bases, values![commit])? {
                builds.push(CommitBuild { system, package, build });
            }
            Ok(builds)
        })
    }

    /// Keeps a build that was compiled as a base, unless the commit has such a build already.
    pub fn add_base(&self, commit: &str, base: &CommitBuild) -> Result<(), Error> {
        base.check(commit).map_err(Error::Invalid)?;
        let CommitBuild { system, package, build } = base;
        self.build_size(build)?.ok_or_else(|| Error::Unknown(format!("build {build}")))?;
        self.pool.write(|sql| {
            sql.change(
                "INSERT INTO bases VALUES ($1, $2, $3, $4)
                 ON CONFLICT (revision, system, package) DO UPDATE SET build = $4
                 WHERE NOT EXISTS (SELECT 1 FROM builds WHERE builds.id = bases.build)",
                values![commit, &**system, &**package, build.as_str()],
            );
            Ok(())
        })
    }
}
