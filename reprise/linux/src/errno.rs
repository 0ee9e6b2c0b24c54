//! The errors that system calls return.

/// A positive error number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Errno(pub i32);

pub(crate) type Result<T> = std::result::Result<T, Errno>;

macro_rules! errors {
    ($($name:ident)*) => {
        $(pub(crate) const $name: Errno = Errno(libc::$name);)*
    };
}

errors! {
    E2BIG EACCES EADDRINUSE EADDRNOTAVAIL EAFNOSUPPORT EAGAIN EALREADY EBADF ECHILD ECONNREFUSED
    ECONNRESET EDESTADDRREQ EEXIST EFAULT EINPROGRESS EINTR EINVAL EIO EISCONN EISDIR EMFILE
    EMSGSIZE ENAMETOOLONG ENETUNREACH ENODEV ENOENT ENOEXEC ENOMEM ENOSPC ENOSYS ENOTCONN ENOTDIR
    ENOTEMPTY ENOTSOCK ENOTTY EOPNOTSUPP EPERM EPIPE ERANGE EROFS ESPIPE ESRCH ETIMEDOUT
    ELOOP ENOPROTOOPT ENXIO EPROTONOSUPPORT EXDEV
}
